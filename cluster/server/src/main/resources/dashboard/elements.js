// Builds the elements of both pages. Text is only ever inserted as text nodes.
"use strict";

const getElement = (id) => document.getElementById(id);
const formatCount = (value) => value.toLocaleString("en");
const formatQuantity = (count, singular, plural = `${singular}s`) => `${formatCount(count)} ${count === 1 ? singular : plural}`;

function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

/** Creates a table row from cells, or from the content of cells. */
function createRow(...cells) {
  const toCell = (cell) => (cell instanceof HTMLTableCellElement ? cell : createElement("td", {}, cell));
  return createElement("tr", {}, ...cells.map(toCell));
}

/**
 * Like replaceChildren, but keeps the nodes that are unchanged, and so their selection and focus.
 * An element with data-key keeps its node when its siblings change.
 */
function updateChildren(parent, ...children) {
  const expectedNodes = children.map((child) => (child instanceof Node ? child : new Text(child)));
  const expectedKeys = new Set(expectedNodes.map((node) => node.dataset?.key));
  [...parent.children].filter((node) => node.dataset.key && !expectedKeys.has(node.dataset.key)).forEach((node) => node.remove());
  expectedNodes.forEach((expected, index) => {
    const actual = parent.childNodes[index] ?? null;
    if (actual === null || actual.dataset?.key !== expected.dataset?.key) {
      parent.insertBefore(expected, actual);
    } else if (actual.cloneNode(false).isEqualNode(expected.cloneNode(false))) {
      if (actual instanceof Element) updateChildren(actual, ...expected.childNodes);
    } else {
      actual.replaceWith(expected);
    }
  });
  [...parent.childNodes].slice(expectedNodes.length).forEach((node) => node.remove());
}
