// The responses that the dashboard reads. docs/openapi.yaml defines them.

type Mode = "unknown" | "cloud" | "starting" | "no_reply" | "refused" | "offline" | "disabled";
type ModeCounts = Record<Mode, number>;
type Content = Node | string;

interface Lease { brain: number; epoch: string }

interface Brain {
  id: number;
  state: "serving" | "not_ready" | "draining" | "lost";
  robots: number;
  active_robots: number;
  idle_robots: number;
  held_robots: number;
  shed_robots: number;
  load: number | null;
  rate_hz: number;
  idle_rate_hz: number;
  max_rate_hz: number | null;
  required_horizon_ms: number | null;
}

interface Sample {
  time: string;
  cloud_robots: number;
  ticks: number;
  fallback_ticks: number;
  turnaround_p50_ms: number;
  turnaround_p99_ms: number;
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
}

interface SiteStatus {
  demand_hz: number;
  rate_hz: number | null;
  idle_rate_hz: number | null;
  tasks: Record<"queued" | "assigned" | "started" | "in_doubt" | "picked" | "failed", number>;
  alarms: number;
  hold: { detail: string } | null;
  quarantined_robots: number;
  suspended_robots: number;
  robots: ModeCounts;
  access_points: { name: string; robots: ModeCounts; link?: AccessPointLink }[];
  brains: Brain[];
  history: Sample[];
}

interface LedgerStatus {
  leader: number | null;
  generation: number;
  changing_members: boolean;
  replicas: { brain: number; role: string; applied_index: number | null; detail: string | null }[];
}

interface TaskPage {
  tasks: { id: string; assigned_robot: number | null; doubt_reason: string; updated_at: string }[];
  next: string | null;
}

interface RobotEvent {
  time: string;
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
  boot_count: number;
  owner: Lease | null;
  standby: Lease | null;
  task_id: string | null;
  failed_grasps: number;
  suspended: boolean;
  trial_task_in_ms: number | null;
  quarantined: boolean;
  quarantine_cause: string | null;
  quarantine_ends_in_ms: number | null;
  turnaround_ms: number | null;
  timeline: RobotEvent[];
}

interface RobotPage { robots: Robot[]; next: number | null }

// A point without a value breaks the line.
interface Series { name: string; tone: string; points: { time: number; value: number | null }[] }
