package io.starling.verify.drive;

/**
 * What a run does to make its own writes late. Both make other people's results stale too.
 *
 * @param fillerLines how many bad lines go before some of the writes over HTTP
 * @param refusals whether some writes are sent past their deadline
 */
public record Troubles(int fillerLines, boolean refusals) {}
