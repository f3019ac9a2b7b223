package io.starling.client.internal.gateways;

/** Bounds the work that is done again because of an alarm, so that false ones cannot feed an overload. */
public final class Allowance {
    /** What has been spent and not earned back. */
    private double debt;

    public void earn(double amount) {
        debt = Math.max(0, debt - amount);
    }

    /** Returns false, and spends nothing, if the debt would pass the limit. */
    public boolean spend(double amount, double limit) {
        boolean affordable = debt + amount <= limit;
        debt += affordable ? amount : 0;
        return affordable;
    }
}
