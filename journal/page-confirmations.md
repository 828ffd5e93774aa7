# The page's confirmations are a state machine, and the hubs say what is stored

**The problem.** Three earlier fixes ([1](bugs/page-wrong-patient.md), [2](bugs/page-wiped-a-failed-save.md), [3](bugs/page-back-button.md))
had each added a flag to `confirm.js`, and a tester in a browser still found four ways to be misled. Each was first repeated in Chromium,
by the tests that now guard it.

| How it showed | Cause |
|---|---|
| "Not saved", while `asthma` was stored | The newest write's reply stood for the stored state, and the reply to the one before was thrown away. |
| The next patient's diagnosis replaced the first's | Only asking closed the form, and typing did not. |
| A reload lost a pending save in silence, and a phone hid the notice | It lived only in memory, at the top of a long page. |
| The next user saw the last one's text | Text was kept over a refused token, and the page could not tell who signed in next. |

**The design.** `saving.js` keeps two facts apart: how the last write ended, and what the hubs hold. Writes for one answer go one at a time.
The form and the notices are drawn afresh from that state.

## Knowing what is stored

| Option | Result |
|---|---|
| Remember the last reply that succeeded | It mends the reported steps alone. It knows nothing of a diagnosis from another day, nor of a save whose reply was lost. |
| Lock the form while it saves | The same gaps, and a paused hub would lock it for 20 s or more. |
| Ask the hubs: `GET /v1/confirmations/ID` | Chosen. It costs one read when the form opens, and one after a failure. |

A read can't settle a write that got no reply, since a copy may still be on its way. So the form says that, and reads again every 5 s until a later write is saved.

## Outlasting a reload

Storing the unsaved text would lose nothing, but a browser writes `sessionStorage` to disk, and the page promises to store no question. So it stores
only the answer's id, and has the browser warn before leaving. Phones may skip that warning, and then the id is all that is left.

The notice sticks to the foot of the screen. It hides while the form itself is telling of that save in plain sight. At the top, its coming and going would
move the form in and out of sight, and could flicker. A screenshot at a phone's width then showed "Not saved" with the stored diagnosis just below the screen, which every test had passed. So that line now comes first.

## Whose text it is

| Option | Result |
|---|---|
| Wipe everything when a token is refused | Safe, but providers' tokens end about hourly, and a confirmation needs the question's exact text. |
| Compare the tokens, or their `sub` | A token that is issued again differs, and an issuer may name people by another claim. |
| Let `status` name its caller | Chosen. It is the same name that decides who may confirm. |

Signing on again used to leave the page, which lost the text whoever came back. While the page holds text, the provider now gets a second window. That window hands
back its code over a `BroadcastChannel`, since a provider's opener policy can cut the link between the two. If the window is blocked, the page leaves as before.

## A reply in the same frame as a scroll

One run of the tests on another machine found no notice after a failed save. The page had scrolled itself back to the form instead. It kept "the form is on screen" from an
`IntersectionObserver`, which hears of a scroll a frame or more late, and the reply came in between. Waiting in the test would have hidden that. The page now measures
the form when it needs to know, and the observer only prompts a redraw. A new test puts the scroll and the reply in one frame, and failed before the change.
