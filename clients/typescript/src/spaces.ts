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

export interface SpaceList {
  spaces: Space[];
  version: number;
}

/** A change names what its caller has read, so that no late attempt undoes what came after it. */
export function pathOf(name: string, read: Record<string, number | undefined>): string {
  const query = Object.entries(read).flatMap(([key, value]) => (value ? [`${key}=${value}`] : []));
  return `/v1/spaces/${encodeURIComponent(name)}${query.length > 0 ? '?' : ''}${query.join('&')}`;
}
