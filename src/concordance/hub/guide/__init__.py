"""Teaching a guide, and knowing which cases are secret from it.

    planning.py   which guides a calibration keeps, and the lesson for a new one
    pulling.py    fetches the nodes' tables of counts
    retold.py     finds stored cases in slightly other words
    lots.py       keeps the cases that set its bar a fair sample
    shown.py      when each case was first sent to a node, and shown_file.py its stored form

shared_model/ has the mathematics, and epoch/guided_rule.py the sets.
"""
