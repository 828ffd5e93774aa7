# A question that nobody read got a set

**Found by** a second reader, with `ask` on four nodes, before any release had it. A question of 15 words got a set
with its answer. With the typo `sin rash` added, it got an empty set that claimed 95%, and was not even `unusual`.

**Cause.** The reader leaves out a sentence with a foreign negation, and that was the whole question. Its cohort was still
chosen by all its words. The answer did show the sentence as unread.

**Fix.** A text's length counts only the words that are read. Text that is mostly unread is a form of its own, so a
consortium whose plug-ins know another language can still prove it with cases.

**Wrong guess.** Sharing the reader's whole first pass took 10 ms on a form of 17,000 characters, before a hub could shed it.
Forms are now rewritten for this only if they have an unclear sign or columns of answers.

**Test.** `test_p1_words_that_the_hub_leaves_unread_borrow_no_proof`. **Cost.** On a shared machine, about 5 µs for a usual
question and 1.6 ms for that form. Text made to be costly takes 24 ms before it can be shed, where the check for
identifiers could already take 9 ms.
