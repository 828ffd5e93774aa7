# The page dropped pasted names

**Found by** a tester of the pages, in Chromium.

**How it showed.** Five names, with `47,XXY syndrome` among them, were "Read as 2 conditions", with no notice. With `1,recurrent otitis`
on the list, an otitis case got only "migraine". Bullets such as `●` were sent as part of a name, and `type 2` came back as a condition.

**Cause.** A line that began with digits and a comma was guessed to have a row number, and its whole first piece was deleted. The last
number of `13, 21.` was taken for numbering too. Bullets were a short list of signs.

**Fix.** That guess is gone. One function takes text off a piece, and the page shows whatever it took. With no catalogue, a bare number, a
name that may start with one, and a lone qualifier stop the question until they are settled. More bullets are known.

**Tests.** `tests/page/test_pasted_lists.py`. Its first test pastes 3,000 random lists, and finds each word and number again on the page.

**What failed.** Earlier fixes made the guess narrower, and each left another name that it fitted. Taking any sign for a bullet made one name of
`↑ sodium` and `↓ sodium`, as a tester of the fix showed.

**Cost.** `1,asthma` on every line now takes a click to choose the column, and `5 alpha reductase deficiency` needs quotes. A comma before
an unusual qualifier, as in `anaemia, aplastic`, still gives two names, in plain sight.
