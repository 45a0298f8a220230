// Builds and updates elements. Strings become text nodes; nothing here parses HTML.

export const getElement = (id) => document.getElementById(id);

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter((child) => child !== null && child !== ""));
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

function updateNode(node, expected) {
  if (node.isEqualNode(expected)) return;
  if (node.nodeName !== expected.nodeName || node.nodeType === Node.TEXT_NODE) {
    node.replaceWith(expected);
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!expected.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of expected.attributes) node.setAttribute(name, value);
  updateChildren(node, [...expected.childNodes]);
}

// Like replaceChildren, but reuses nodes, so that focus, text selection and scroll offsets survive a refresh.
export function updateChildren(parent, ...children) {
  const expectedNodes = [...createElement("div", {}, ...children).childNodes];
  const nodes = [...parent.childNodes];
  for (const node of nodes.slice(expectedNodes.length)) node.remove();
  expectedNodes.forEach((expected, index) => {
    if (index < nodes.length) updateNode(nodes[index], expected);
    else parent.append(expected);
  });
}
