import { createElement, getElement, replaceContent } from "./dom.js";
import { formatCount } from "./format.js";

// Only one page is in the document, so the cost of drawing does not grow with the cluster.
const pageRowCount = 50;
const nameCollator = new Intl.Collator("en", { numeric: true });

/**
 * The class "number" aligns right and sorts the largest first; "secondary" is hidden on a narrow screen.
 * @template Row
 * @typedef {object} Column
 * @property {string} title
 * @property {string} className
 * @property {(row: Row) => Node | string} createContent
 * @property {(row: Row) => number | string} [getSortKey]
 */

/**
 * @template Row
 * @param {string} title
 * @param {(row: Row) => number | null} getValue null if it is unknown
 * @param {(value: number) => string} formatValue
 * @param {string} [className]
 * @returns {Column<Row>}
 */
export function createNumberColumn(title, getValue, formatValue, className = "") {
  return {
    title,
    className: `number ${className}`,
    getSortKey: (row) => getValue(row) ?? -1,
    createContent: (row) => {
      const value = getValue(row);
      return value === null ? "–" : formatValue(value);
    },
  };
}

/**
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {Row[]} rows
 */
function createRows(columns, rows) {
  return rows.map((row) => createElement("tr", "", ...columns.map((column) => createElement("td", column.className, column.createContent(row)))));
}

/**
 * Returns a table without sorting or pages.
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {Row[]} rows
 */
export function createTable(columns, rows) {
  const header = createElement("tr", "", ...columns.map((column) => createElement("th", column.className, column.title)));
  return createElement("table", "", createElement("thead", "", header), createElement("tbody", "", ...createRows(columns, rows)));
}

/**
 * A table with pages that sorts by the column whose header was clicked. Equal rows keep their order.
 * @template Row
 */
export class SortableTable {
  #name;
  #columns;
  #headers;
  #sortColumn;
  #isReversed = false;
  #pageIndex = 0;
  #previousButton = this.#createPageButton("‹", "Previous page", -1);
  #nextButton = this.#createPageButton("›", "Next page", 1);
  /** @type {Row[]} */
  #rows = [];
  /** @type {Row[]} */
  #pinnedRows = [];

  /**
   * @param {string} name the body has the ID `${name}s`; the others are `${name}-count` and `${name}-pages`
   * @param {Column<Row>[]} columns
   * @param {string} sortTitle the column that sorts initially
   */
  constructor(name, columns, sortTitle) {
    this.#name = name;
    this.#columns = columns;
    this.#sortColumn = columns.find((column) => column.title === sortTitle) ?? columns[0];
    this.#headers = columns.map((column) => this.#createHeader(column));
    getElement(`${name}s`).before(createElement("thead", "", createElement("tr", "", ...this.#headers)));
    getElement(`${name}-pages`).append(this.#previousButton, this.#nextButton);
  }

  /**
   * @param {Row[]} rows
   * @param {(row: Row) => boolean} [isPinned] selects the rows that come first in any order
   */
  setRows(rows, isPinned = () => false) {
    this.#pinnedRows = rows.filter(isPinned);
    this.#rows = rows.filter((row) => !isPinned(row));
    this.#renderPage();
  }

  /** @param {number} pageIndex */
  showPage(pageIndex) {
    this.#pageIndex = pageIndex;
    this.#renderPage();
    getElement(`${this.#name}s`).closest(".scroller")?.scrollTo({ top: 0 });
  }

  /**
   * @param {string} text
   * @param {string} label
   * @param {number} step
   */
  #createPageButton(text, label, step) {
    const button = createElement("button", "", text);
    button.ariaLabel = label;
    button.addEventListener("click", () => this.showPage(this.#pageIndex + step));
    return button;
  }

  /** @param {Column<Row>} column */
  #createHeader(column) {
    if (!column.getSortKey) return createElement("th", column.className, column.title);
    const button = createElement("button", "", column.title);
    button.addEventListener("click", () => {
      this.#isReversed = column === this.#sortColumn && !this.#isReversed;
      this.#sortColumn = column;
      this.showPage(0);
    });
    return createElement("th", column.className, button);
  }

  #isDescending() {
    return this.#sortColumn.className.includes("number") !== this.#isReversed;
  }

  #sortRows() {
    const { getSortKey = () => 0 } = this.#sortColumn;
    const sign = this.#isDescending() ? -1 : 1;
    return [...this.#pinnedRows, ...this.#rows.toSorted((a, b) => sign * compareKeys(getSortKey(a), getSortKey(b)))];
  }

  #renderPage() {
    const rows = this.#sortRows();
    const lastPageIndex = Math.max(Math.ceil(rows.length / pageRowCount) - 1, 0);
    this.#pageIndex = Math.min(this.#pageIndex, lastPageIndex);
    const start = this.#pageIndex * pageRowCount;
    const page = rows.slice(start, start + pageRowCount);
    replaceContent(getElement(`${this.#name}s`), createRows(this.#columns, page));
    getElement(`${this.#name}-count`).textContent = page.length
      ? `${formatCount(start + 1)}–${formatCount(start + page.length)} of ${formatCount(rows.length)}`
      : "none found";
    getElement(`${this.#name}-pages`).hidden = lastPageIndex === 0;
    this.#previousButton.disabled = this.#pageIndex === 0;
    this.#nextButton.disabled = this.#pageIndex === lastPageIndex;
    const direction = this.#isDescending() ? "descending" : "ascending";
    this.#headers.forEach((header, index) => (header.ariaSort = this.#columns[index] === this.#sortColumn ? direction : null));
  }
}

/**
 * @param {number | string} a
 * @param {number | string} b
 */
function compareKeys(a, b) {
  return typeof a === "number" && typeof b === "number" ? a - b : nameCollator.compare(String(a), String(b));
}
