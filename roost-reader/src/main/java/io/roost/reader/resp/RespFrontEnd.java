package io.roost.reader.resp;

import io.netty.buffer.ByteBuf;
import io.roost.query.check.BatchEvaluator;
import io.roost.reader.net.Connection;
import io.roost.reader.net.Session;
import io.roost.reader.service.ReaderServices;

/** The scratch state that the RESP connections of one event loop share. */
public final class RespFrontEnd {
  final ReaderServices services;
  final BatchEvaluator evaluator;
  final RespCommand command = new RespCommand();
  final CheckPipeline pipeline;
  final QueryCommands queries;
  private byte[] inputCopy = new byte[0];

  public RespFrontEnd(ReaderServices services, BatchEvaluator evaluator) {
    this.services = services;
    this.evaluator = evaluator;
    this.pipeline = new CheckPipeline(services, evaluator);
    this.queries = new QueryCommands(services, evaluator);
  }

  public Session createSession(Connection connection) {
    return new RespSession(this, connection);
  }

  /** Returns an array that starts with the readable bytes of {@code input}, until the next call. */
  byte[] copyInput(ByteBuf input) {
    int paddedLength = input.readableBytes() + CheckCommand.PADDING_BYTES;
    if (inputCopy.length < paddedLength) {
      inputCopy = new byte[2 * Integer.highestOneBit(paddedLength)];
    }
    input.getBytes(input.readerIndex(), inputCopy, 0, input.readableBytes());
    return inputCopy;
  }
}
