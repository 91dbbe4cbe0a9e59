import { createLink } from "./dom.js";
import { formatBytes, formatCount, formatRate } from "./format.js";
import { createNumberColumn, SortableTable } from "./table.js";

/**
 * storedBytes is null if no leader has reported the size of one of its groups.
 * @typedef {{name: string, groupCount: number, storedBytes: number | null, recordRate: number, byteRate: number}} Topic
 */

/** @param {(topic: string) => void} onSelect */
export function createTopicTable(onSelect) {
  /** @param {Topic} topic */
  const createName = ({ name }) => {
    const link = createLink(name, `#topic=${name}`);
    link.addEventListener("click", (event) => {
      event.preventDefault();
      onSelect(name);
    });
    return link;
  };
  /** @type {import("./table.js").Column<Topic>[]} */
  const columns = [
    { title: "Topic", className: "name", getSortKey: (topic) => topic.name, createContent: createName },
    createNumberColumn("Groups", (topic) => topic.groupCount, formatCount, "secondary"),
    createNumberColumn("Stored", (topic) => topic.storedBytes, formatBytes, "secondary"),
    createNumberColumn("Records/s", (topic) => topic.recordRate, formatCount),
    createNumberColumn("Rate", (topic) => topic.byteRate, formatRate),
  ];
  return new SortableTable("topic", columns, "Records/s");
}

/** @param {Group[]} groups */
export function sumTopics(groups) {
  /** @type {Map<string, Topic>} */
  const topics = new Map();
  for (const group of groups) {
    if (!group.topic || group.topic.includes("~deleted-")) continue; // the metadata group, or no topic in the status's count
    const topic = topics.get(group.topic) ?? { name: group.topic, groupCount: 0, storedBytes: 0, recordRate: 0, byteRate: 0 };
    topic.groupCount++;
    topic.storedBytes = topic.storedBytes === null || group.leader < 0 || group.is_unreported ? null : topic.storedBytes + group.stored_bytes;
    topic.recordRate += group.records_per_second;
    topic.byteRate += group.bytes_per_second;
    topics.set(group.topic, topic);
  }
  return [...topics.values()];
}
