// Builds elements. Strings only ever become text nodes, so text from jobs and writers cannot become markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children.flat().filter((child) => child !== null));
  return element;
}

export function createHtml(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvg(tag, attributes = {}, ...children) {
  return fillElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

/** Makes `parent`'s children equal to `nodes`, changing only what differs, so that focus and selection survive. */
export function updateChildren(parent, nodes) {
  nodes.forEach((next, index) => {
    const current = parent.childNodes[index];
    if (current === undefined) {
      parent.append(next);
    } else if (current.nodeName !== next.nodeName) {
      current.replaceWith(next);
    } else if (current.nodeType !== Node.TEXT_NODE) {
      updateElement(current, next);
    } else if (current.data !== next.data) {
      current.data = next.data;
    }
  });
  while (parent.childNodes.length > nodes.length) {
    parent.lastChild.remove();
  }
}

function updateElement(current, next) {
  for (const name of current.getAttributeNames()) {
    if (!next.hasAttribute(name)) {
      current.removeAttribute(name);
    }
  }
  for (const { name, value } of next.attributes) {
    if (current.getAttribute(name) !== value) {
      current.setAttribute(name, value);
    }
  }
  updateChildren(current, [...next.childNodes]);
}
