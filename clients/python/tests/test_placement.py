"""The client's routing against the readers' own, on generated assignments."""

import random
import struct
import subprocess
from pathlib import Path

from conftest import create_java_command
from fake_readers import encode_string

from roost._native.placement import decode_assignment

# For each input line, prints the reply to MEMBER_LIST, and a line for each segment, layout and id.
JAVA_ROUTER = """
import io.netty.buffer.*;
import io.roost.protocol.placement.*;

void main() {
  for (String line; (line = IO.readln()) != null; ) {
    String[] words = line.split(" ");
    var input = Unpooled.wrappedBuffer(HexFormat.of().parseHex(words[0]));
    Assignment assignment = AssignmentCodec.readAssignment(input, Assignment.EMPTY);
    ByteBuf reply = Unpooled.buffer().writeShortLE(0xFFFF);
    AssignmentCodec.writeAssignment(reply, assignment, List.of());
    IO.println(ByteBufUtil.hexDump(reply));
    for (int i = 1; i < words.length; i += 3) {
      var segment = assignment.serving().locateSegment(words[i], Integer.parseInt(words[i + 1]));
      int id = Integer.parseUnsignedInt(words[i + 2]);
      IO.println(segment.getReplicaCount() + " " + IntStream.range(0, segment.getChoiceCount())
          .map(rank -> segment.getChoice(id, rank)).boxed().toList());
    }
  }
}
"""
NAMES = ["a", "opted-out", "t42.send:2027-01-10_b", "Z" * 128, "vip", "7"]


def generate_assignment(generator: random.Random) -> bytes:
    member_count = generator.choice([1, 2, 3, 8, 50])
    zones = generator.choice([[""], ["a", "b", "c"], ["b"] * 6 + ["a", "c", "c", "c"]])
    is_refined = generator.random() < 0.6
    payload = struct.pack("<IfQBH", 1, 0, 9, 2 if is_refined else 1, member_count)
    for index in range(member_count):
        payload += encode_string(f"{index:02}-é{generator.random()}") + encode_string("h:1")
        payload += struct.pack("<Q", generator.getrandbits(64))
        payload += encode_string(generator.choice(zones))
    range_shift, range_count = generator.randint(16, 32), generator.randint(1, 40)
    column_count = generator.randint(0, min(3, member_count))
    payload += struct.pack("<BBHH", generator.randint(0, 8), range_shift, range_count, column_count)

    def generate_rows(count: int) -> bytes:
        rows = (generator.sample(range(member_count), column_count) for _ in range(count))
        return b"".join(struct.pack(f"<{column_count}H", *row) for row in rows)

    payload += generate_rows(range_count) + struct.pack("<H", 3)
    for name in generator.sample(NAMES, 3):
        rule = generator.random() < 0.5, generator.choice([1, 2, 3, 7, 10_000])
        payload += encode_string(name) + struct.pack("<?H", *rule)
    payload += struct.pack("<QBH", 9, 0, 0)
    if is_refined:
        shifts = [generator.randint(0, min(3, range_shift - 16)) for _ in range(range_count)]
        payload += bytes([generator.randint(0, 14), *shifts])
        payload += generate_rows(sum((1 << shift) - 1 for shift in shifts))
    return payload


def test_ranks_the_members_as_the_readers_do(tmp_path: Path) -> None:
    generator = random.Random(1)
    checks = [
        (generator.choice(NAMES), generator.randint(-121, 10), generator.getrandbits(bits))
        for bits in [20, 28, 32] * 20
    ]
    checks += [(name, layout, id) for layout in range(11) for name, _, id in checks[:3]]
    arguments = " ".join(str(field) for check in checks for field in check)
    requests = "".join(f"{generate_assignment(generator).hex()} {arguments}\n" for _ in range(100))
    command = create_java_command(tmp_path / "Router.java", JAVA_ROUTER)
    output = subprocess.run(command, input=requests, stdout=subprocess.PIPE, text=True, check=True)

    lines = output.stdout.splitlines()
    assert len(lines) == 100 * (1 + len(checks))
    for start in range(0, len(lines), 1 + len(checks)):
        assignment = decode_assignment(bytes.fromhex(lines[start]), None)
        for expected, (name, layout, id) in zip(lines[start + 1 :], checks, strict=False):
            operand = assignment.locate_segment(name, layout)
            # The client routes by the first id of the narrowest partition.
            slot = assignment.topology.find_slot(operand, id >> operand.shift << operand.shift)
            choices = assignment.topology.list_choices(slot, operand.replica_count + 3)
            assert f"{operand.replica_count} {choices}" == expected
