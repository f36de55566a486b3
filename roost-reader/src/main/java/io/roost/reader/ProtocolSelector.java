package io.roost.reader;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.roost.protocol.wire.Frames;
import io.roost.query.check.BatchEvaluator;
import io.roost.reader.http.HttpApi;
import io.roost.reader.http.HttpFrontEnd;
import io.roost.reader.net.Connection;
import io.roost.reader.net.Session;
import io.roost.reader.resp.RespFrontEnd;
import io.roost.reader.service.ReaderServices;
import io.roost.reader.wire.NativeFrontEnd;

/** Chooses a connection's protocol from its first bytes. One event loop owns an instance. */
final class ProtocolSelector implements Session.Factory {
  private final NativeFrontEnd nativeFrontEnd;
  private final RespFrontEnd respFrontEnd;
  private final HttpFrontEnd httpFrontEnd;

  ProtocolSelector(ReaderServices services, HttpApi httpApi) {
    BatchEvaluator evaluator = services.checks().createEvaluator();
    nativeFrontEnd = new NativeFrontEnd(services, evaluator);
    respFrontEnd = new RespFrontEnd(services, evaluator);
    httpFrontEnd = new HttpFrontEnd(services, httpApi, evaluator);
  }

  @Override
  public Session createSession(Connection connection, ByteBuf input) {
    int start = input.readerIndex();
    boolean isInlinePing = input.isReadable(2) && input.toString(start, 2, UTF_8).equals("PI");
    return switch (isInlinePing ? '*' : (int) input.getByte(start)) {
      case Frames.MAGIC -> nativeFrontEnd.createSession(connection);
      case '*' -> respFrontEnd.createSession(connection);
      default -> httpFrontEnd.createSession(connection);
    };
  }
}
