// The members of the admin API's responses (internal/api) that the dashboard reads.

interface CatchUp {
  replica_count: number;
  remaining_bytes: number;
  bytes_per_second: number;
  estimated_seconds: number;
}

interface NodeSummary {
  id: number;
  uptime_seconds: number;
  record_count: number;
  append_bytes: number;
  refusal_count: number;
  append_latency: number[];
}

interface Summary {
  time: string;
  latency_target_ms: number;
  latency_bounds_ms: number[];
  catch_up: CatchUp;
  nodes: NodeSummary[] | null;
}

interface NodeStatus {
  id: number;
  rack: string;
  state: string;
  http_address: string;
  version: string;
  is_alive: boolean;
  is_ready: boolean;
  is_overloaded: boolean;
  is_quarantined: boolean;
  placed_count: number;
  replica_count: number;
  in_step_count: number;
  leader_count: number;
  disk_free_bytes: number;
  catch_up: CatchUp;
}

interface ClusterStatus {
  is_healthy: boolean;
  problems: { kind: string; message: string }[] | null;
  warnings: { kind: string; message: string }[] | null;
  cluster: string;
  answered_by: number;
  metadata_leader: number;
  topic_count: number;
  group_count: number;
  leaderless_group_count: number;
  nodes: NodeStatus[] | null;
}

interface Group {
  id: number;
  name: string;
  topic: string;
  health: string;
  leader: number;
  term: number;
  voters: number[] | null;
  in_step: number[] | null;
  is_unreported?: boolean;
  log_start: number;
  log_end: number;
  stored_bytes: number;
  records_per_second: number;
  bytes_per_second: number;
}

interface Replica {
  node: number;
  rack: string;
  report: { role: string; is_in_step: boolean; catch_up?: { remaining_bytes: number } } | null;
  lag_offsets: number;
}

interface GroupDetail extends Group {
  replicas: Replica[];
  leader_changes: LeaderChange[];
}

interface LeaderChange {
  term: number;
  time: string;
  leader: number;
  reason: string;
  detail?: string;
}

interface LeaderChanges {
  changes: (LeaderChange & { group: string })[] | null;
  recent_counts: Record<string, number> | null;
  unreported_group_count: number;
}

interface ConsumerGroup {
  name: string;
  state: string;
  coordinator: number;
  member_count: number;
  last_commit_time?: string;
  lag: number;
  unreported_partition_count: number;
  topics: { topic: string }[] | null;
}

interface ConsumerGroups {
  consumer_groups: ConsumerGroup[];
  is_incomplete: boolean;
}

interface ConsumerPartition {
  topic: string;
  partition: number;
  member_id?: string;
  committed_offset: number | null;
  log_end: number | null;
  lag: number | null;
}

interface ConsumerGroupDetail extends ConsumerGroup {
  members: { id: string; client_id: string; host: string }[];
  partitions: ConsumerPartition[];
}

// The part of uPlot that the dashboard calls.
declare class uPlot {
  constructor(options: object, data: (number | null)[][], parent: HTMLElement);
  cursor: { idx: number | null | undefined };
  setData(data: (number | null)[][]): void;
  setCursor(position: { left: number; top: number }): void;
  setSize(size: { width: number; height: number }): void;
}
