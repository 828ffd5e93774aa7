# `status` shows a scorer that fails every question

**The problem.** A node whose model server had died was left out of 104 answers of 104, while `status` said `ok` with no budget in use.
Status asked only whether a question would be *sent* to the node, and its link and heartbeats were sound.

| Option | Result |
|---|---|
| The node reports its scorer's failures in its standing | Not built. Every hub would know, but it changes the link's messages, and misses a scorer that is merely always late. |
| Stop asking such a node, and probe it | Rejected. It is one more control loop, and five questions that crash a plug-in would take a hospital away from every caller. |
| Each hub counts the run of live questions with no scores, for status alone | Chosen. No answer depends on it. |

Three things would have raised it falsely, and each is left out. Sound nodes decline an old epoch's questions, so a run ends with its epoch. An overloaded hub finds every node late, so
lateness counts only in a question that was answered. And a built-in node is late only while it is paused, which its heartbeats show.

`concordance status` shows the view of the hub with the least budget in use. That would be a hub that had got no questions, so a hub that has seen failures now goes first.

**Limit.** With no questions, nothing is noticed.
