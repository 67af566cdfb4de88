package io.epochsink.coordinator.table.plan;

import io.epochsink.runtime.Alarm;
import io.epochsink.runtime.EventLoop;
import io.epochsink.table.api.MaintenanceStore;

/** What the planners of one table share. {@code alarm} runs {@link TableMaintenance#advanceState}. */
public record PlannerContext(String table, EventLoop loop, Alarm alarm, MaintenanceStore store) {}
