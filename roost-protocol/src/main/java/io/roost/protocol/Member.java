package io.roost.protocol;

/**
 * A reader of the fleet.
 *
 * @param id the identity that determines the reader's slots; it survives a restart
 * @param address where clients and peers connect
 */
public record Member(String id, HostPort address) {}
