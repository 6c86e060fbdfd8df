// The responses that the dashboard reads. docs/openapi.yaml defines them.

type Mode = "unknown" | "cloud" | "starting" | "no_reply" | "refused" | "offline" | "disabled" |
  "taken_over";
type ModeCounts = Record<Mode, number>;
type Content = Node | string;
type Query = Record<string, string | number | null>;

interface Access { role: string; brains: { id: number; api_address: string }[] }

interface DayCounts { picked: number; failed: number; approximate?: true }

interface Lease { brain: number; epoch: string }

interface Brain {
  id: number;
  pool?: string;
  model_version?: string | null;
  state: "serving" | "not_ready" | "draining" | "lost";
  robots: number;
  active_robots: number;
  idle_robots: number;
  held_robots: number;
  shed_robots: number;
  load: number | null;
  busy_fraction: number | null;
  rate_hz: number;
  idle_rate_hz: number;
  max_rate_hz: number | null;
  required_horizon_ms: number | null;
}

interface Capacity {
  demand_hz: number; capacity_hz: number; busy_fraction: number | null; brains: number;
}
interface CapacityPeak extends Capacity { start: string; max_brain_capacity_hz: number }

type Part =
  "capture" | "uplink" | "decoding" | "queue" | "model" | "downlink" | "start_wait" | "latency";
type Quantiles = Record<"p50_ms" | "p90_ms" | "p99_ms" | "max_ms", number>;
type ChunkParts = Record<Part, Quantiles | null>;

interface Timings {
  duration_ms: number;
  chunks: number;
  fallback_ms: number;
  max_missed_chunks: number;
  parts: ChunkParts;
}

interface PoolTimings {
  name: string;
  horizon_ms: number;
  typical_parts: ChunkParts;
  capacity_peaks: CapacityPeak[];
}

interface SiteTimings {
  slowest_robots:
    { id: number; pool: string; access_point: string; owner: number | null; timings: Timings }[];
  pools: PoolTimings[];
}

interface Sample {
  time: string;
  cloud_robots: number;
  local_robots: number;
  queued_tasks: number | null;
  picked_tasks: number | null;
  ticks: number;
  fallback_ticks: number;
  turnaround_p50_ms: number;
  turnaround_p99_ms: number;
  capacity: Capacity | null;
}

interface AccessPointLink {
  degradation: "none" | "idle" | "active_size" | "active_rate" | "shedding";
  bytes_per_s: number;
  active_rate_fraction: number;
  active_size_fraction: number;
  active_rate_hz: number;
  nominal_rate_hz: number;
  active_observation_bytes: number | null;
  nominal_observation_bytes: number | null;
  backup_robots?: number;
  unprotected_robots?: number;
  metered_bytes_per_s?: number;
}

interface SiteStatus {
  retrying_tasks: number;
  demand_hz: number;
  rate_hz: number | null;
  idle_rate_hz: number | null;
  tasks: Record<"queued" | "assigned" | "started" | "in_doubt" | "picked" | "failed", number>;
  alarms: number;
  hold: { detail: string; robots: { id: number; reason: string }[] } | null;
  quarantined_robots: number;
  suspended_robots: number;
  paused_robots: number;
  robots_needing_help: number;
  robots: ModeCounts;
  pools?: {
    name: string; brains: number; demand_hz: number; capacity_hz: number; queued_tasks: number;
    robots: ModeCounts;
    model?: {
      versions: { version: string | null; brains: number; robots: number; picked: number;
        failed: number }[];
      rollout: { state: string; old_version: string; new_version: string;
        wait_detail: string | null; stop_reason: string | null } | null;
    };
  }[];
  zones?: {
    pool?: string;
    name: string; home: boolean; brains: number; desired_brains: number; site_robots: number;
    demand_hz: number; capacity_hz: number; round_trip_ms: number | null;
  }[];
  access_points: { name: string; robots: ModeCounts; link?: AccessPointLink }[];
  brains: Brain[];
  history: Sample[];
  hours: { start: string; picked: number }[];
  unassignable_tasks: number;
  unassignable: { robot: number | null; labels: string[]; reason: string; tasks: number }[];
}

interface LedgerStatus {
  leader: number | null;
  generation: number;
  changing_members: boolean;
  members: number[];
  replicas: {
    brain: number; role: string; healthy?: boolean; applied_index: number | null;
    detail: string | null;
  }[];
}

interface Attempt {
  attempt: number;
  robot: number | null;
  assigned_at: string | null;
  outcome: string | null;
  failure_reason: string | null;
  doubt_reason: string | null;
  resolution: string | null;
  reason: string | null;
  result: unknown;
}

interface AttemptTrace extends Attempt {
  started_at: string | null;
  owners: number[];
  omitted_owners: number;
  taken_over: boolean;
  model_versions: string[];
  steps: Record<"permit_requested_ms" | "permit_received_ms" | "grasped_ms" | "ended_ms",
    number | null> | null;
  timings: Timings | null;
}

interface Task {
  id: string;
  state: string;
  payload: unknown;
  priority: number;
  labels: string[];
  group: string | null;
  due_at: string | null;
  robot: number | null;
  assigned_robot: number | null;
  attempt: number;
  attempts: Attempt[];
  retryable: boolean;
  alarm: string | null;
  doubt_reason: string | null;
  failure_reason: string | null;
  unassignable_reason: string | null;
  submitted_at: string;
  updated_at: string;
}

interface TaskPage { tasks: Task[]; next: string | null }

// A polled response. `value` is the newest one, which is kept after a failure.
interface Resource<Value> {
  value: Value | null;
  error: { status: number; message: string } | null;
  updateTime: number;
  isStale: boolean;
}

interface Site {
  name: string;
  status: Resource<SiteStatus>;
  ledger: Resource<LedgerStatus>;
  today: DayCounts | null;
  hasRecentAlarm: boolean;
}

interface Problem {
  key: string;
  tone: "bad" | "warning" | "unknown";
  text: string;
  advice: string;
  selection?: Query;
}

interface RobotEvent {
  time: string;
  start_unknown: boolean;
  event: "booted" | "owner_granted" | "standby_adopted" | "mode_changed";
  mode: Mode | null;
  reason: string | null;
  owner: Lease | null;
}

interface Robot {
  id: number;
  mode: Mode;
  reason: string | null;
  access_point: string;
  interface?: { name: string; backup: boolean; metered: boolean; unprotected: boolean } | null;
  boot_count: number;
  owner: Lease | null;
  standby: Lease | null;
  task_id: string | null;
  doubt_task_id: string | null;
  offline_since: string | null;
  labels: string[];
  pool?: string;
  model_version?: string | null;
  failed_grasps: number;
  suspended: boolean;
  paused: boolean;
  takeover: { operator: string | null, started_at: string } | null;
  help_reason: "stuck" | "policy_request" | null;
  trial_task_in_ms: number | null;
  quarantined: boolean;
  quarantine_cause: string | null;
  quarantine_ends_in_ms: number | null;
  turnaround_ms: number | null;
  timeline: RobotEvent[];
  timings: Timings | null;
}

interface RobotPage { robots: Robot[]; next: number | null }

// A point without a value breaks the line.
interface Series { name: string; tone: string; points: { time: number; value: number | null }[] }
