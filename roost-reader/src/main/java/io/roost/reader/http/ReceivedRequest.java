package io.roost.reader.http;

import io.netty.handler.codec.http.HttpRequest;

/** A complete HTTP request. */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
record ReceivedRequest(HttpRequest head, byte[] body) {}
