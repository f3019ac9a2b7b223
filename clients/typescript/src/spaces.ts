// Spaces, each of which is a fleet with its own ids, fences, channels, sources and limits.

export interface SpaceLimits {
  maxIds?: number;
  writesPerSecond?: number;
  standingQueries?: number;
}

export interface Space extends SpaceLimits {
  name: string;
  /** The snapshot that made it. */
  made: number;
  use: { ids: number; writesPerSecond: number; standingQueries: number; fences: number; refusalsPerSecond: number };
}
