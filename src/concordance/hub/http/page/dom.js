// Text from users and from hubs only ever enters the page as text nodes.

export const byId = (id) => document.getElementById(id);
export const number = (count) => count.toLocaleString("en");
export const counted = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;

// Children that are false or empty are left out.
export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children.filter(Boolean));
  return made;
}

// Right-to-left text stays apart from the sentence around it.
export const isolated = (text) => element("bdi", {}, text);

// A double click counts once, since the first may have put another button under the pointer.
export function button(act, properties, ...children) {
  const onclick = (event) => (event.detail < 2 ? act(event) : undefined);
  return element("button", { type: "button", onclick, ...properties }, ...children);
}

export function show(id, text) {
  Object.assign(byId(id), { textContent: text, hidden: !text });
}
