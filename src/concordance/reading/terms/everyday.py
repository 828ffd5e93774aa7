"""Everyday words that an acronym may spell, as ALL, AIDS and TEN do.

In a name, such an acronym matches only capitals. So does any of two letters, listed here or not.
"""

_WORDS = """
    ace aces act add age aid aids aim air all alps amen and ant apt arc are arm art ash ask bad bag
    ban bar bat bed beds bee best bid big bit bold bop bow box bug bus but cab cad cage camp can
    candle cap caps car care cars case cast cat catch chaos charge child chime chip clot cloves
    coach cod cold cop cope cops cord cot crab cramp crash crest crow cup cups cut dad dam damp
    dead dear den did die dig dim dip dish doc dog doll door doors dot dress drip due ear eat egg
    end era eye face fad fall fame fan far fast fat fate fed few fig fire fires fish fit flap flash
    fog fold fop for gain gap gas gave gem get gist got gum had ham hand hands hap has hat head
    heart help hem her hers hid hide him hip his hit hog hop hope hot how hug hut ice ill imp iris
    its jam jaw job kid kids kin lab lad lady lamb lap last law led leg leopard let lid life lip
    lips log lot low mac mad mag man map maps mars mas mash mass mat may meal men mend mess met
    mets mid mild mind mire mist mix mod mode mom mood mop most mud nap net nets new nice nod not
    now oak odd off oil old one opt our out pace pad pads page pain pal pale pals pan panda pandas
    pans pap papa par part pass past pat paw pay pea peg pen pep per pet pets phase pick pie pig
    pin pins pit plan pod poem poems pop port post pot pots press prom pub pump pure put rad rag
    raid ram ran rap rat raw red rest rib rid rim rind rip rod rose rot row run sad safe sag sam
    sand sap sat save saw say scad scan scar sea see set sham she shin ship short sin sip sir sit
    six sky slap sled slip smart snap sob sod son soon sos spa spot stab star step stop stump sub
    sum sun tab tag tam tan tap taps tar tea team tee ten the tic tie tin tip tips toe ton too top
    torch toy trap traps try tub two use van vat vet wag war was wax way web wet whim who why win
    yes yet you zip
"""
EVERYDAY_WORDS = _WORDS.split()
