// Shows the attribute data-tooltip of the element under the mouse, or under the last touch.

const tooltip = document.getElementById("tooltip");
let pointer = null;

/** Call it after the content changes. */
export function refreshTooltip() {
  const text = pointer && document.elementFromPoint(pointer.x, pointer.y)?.closest("[data-tooltip]")?.dataset.tooltip;
  tooltip.hidden = !text;
  if (text) {
    tooltip.textContent = text;
    tooltip.style.left = `${Math.max(0, Math.min(pointer.x + 14, innerWidth - tooltip.offsetWidth - 20))}px`;
    tooltip.style.top = `${Math.max(0, pointer.y - tooltip.offsetHeight - 10)}px`;
  }
}

function setPointer(position) {
  pointer = position;
  refreshTooltip();
}

for (const type of ["pointermove", "pointerdown"]) {
  addEventListener(type, (event) => setPointer({ x: event.clientX, y: event.clientY }));
}
addEventListener("scroll", () => setPointer(null));
