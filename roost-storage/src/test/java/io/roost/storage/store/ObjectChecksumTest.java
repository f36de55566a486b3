package io.roost.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

class ObjectChecksumTest {
  private static final String MD5 = "25f9e794323b453885f5181f1b624d0b";

  @Test
  void verifiesEachKindOfChecksum() {
    for (HeadObjectResponse.Builder head :
        List.of(
            createKmsHead().serverSideEncryption("AES256"),
            createKmsHead().checksumCRC32("y/Q5Jg=="),
            createKmsHead().eTag(MD5 + "-2").checksumType("FULL_OBJECT").checksumCRC32C("4waSgw=="),
            createKmsHead().eTag(MD5 + "-2").checksumCRC64NVME("rosUhgp5mIg="),
            createKmsHead().eTag(MD5 + "-2").checksumCRC32("rBMwBw==-2"),
            HeadObjectResponse.builder().eTag("d8399932ce6023ac3365f50fbbcde132-2"),
            HeadObjectResponse.builder().eTag(MD5).checksumCRC32("uZvblw==-2"),
            createKmsHead().checksumSHA1("98O8HYCOBHMq32eZZczDTKeuNEE="),
            createKmsHead().checksumSHA256("FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU="))) {
      for (String content : List.of("123456789", "123456788")) {
        ObjectChecksum checksum =
            ObjectChecksum.fromHead(
                    head.contentLength(9L).build(), ObjectChecksumTest::createPartHead)
                .orElseThrow();
        checksum.addBytes(content.substring(0, 6).getBytes(UTF_8));
        checksum.addBytes(content.substring(6).getBytes(UTF_8));
        assertThat(checksum.matchesBytes()).as("%s", head.build()).isEqualTo(content.endsWith("9"));
      }
    }
  }

  @Test
  void ignoresValuesThatAreNoChecksumOfTheContent() {
    for (HeadObjectResponse.Builder head :
        List.of(createKmsHead(), createKmsHead().eTag(MD5 + "-2"))) {
      assertThat(
              ObjectChecksum.fromHead(
                  head.contentLength(9L).build(), ObjectChecksumTest::createPartHead))
          .isEmpty();
    }
  }

  @Test
  void ignoresACompositeChecksumWithoutPartLengths() {
    HeadObjectResponse head =
        HeadObjectResponse.builder().eTag(MD5 + "-2").contentLength(9L).build();
    assertThat(ObjectChecksum.fromHead(head, _ -> head)).isEmpty();
    assertThat(ObjectChecksum.fromHead(head, _ -> readFailingPartHead(416))).isEmpty();
    assertThat(ObjectChecksum.fromHead(head, _ -> readFailingPartHead(501))).isEmpty();
    assertThatThrownBy(() -> readFailingPartHead(500)).isInstanceOf(StoreException.class);
  }

  /** A known issue: the inner assertion is the promise. */
  @Test
  void expectedFailureAcceptsAnIntactObjectWithARandomEtag() {
    HeadObjectResponse head =
        HeadObjectResponse.builder()
            .eTag("3f2b8c1e9d4a4e6fb1c07a5d2e8f9c34")
            .contentLength(9L)
            .build();
    Optional<ObjectChecksum> checksum = ObjectChecksum.fromHead(head, _ -> head);
    checksum.ifPresent(actual -> actual.addBytes("123456789".getBytes(UTF_8)));
    boolean isAccepted = checksum.map(ObjectChecksum::matchesBytes).orElse(true);

    assertThatThrownBy(() -> assertThat(isAccepted).isTrue()).isInstanceOf(AssertionError.class);
  }

  private static HeadObjectResponse readFailingPartHead(int status) {
    return ObjectChecksum.readPartHead(() -> {
      var cause = S3Exception.builder().statusCode(status).build();
      throw new StoreException(StoreException.Kind.UNAVAILABLE, "HEAD failed", cause);
    });
  }

  private static HeadObjectResponse createPartHead(int partNumber) {
    return HeadObjectResponse.builder().contentLength(partNumber == 1 ? 4L : 5L).build();
  }

  private static HeadObjectResponse.Builder createKmsHead() {
    return HeadObjectResponse.builder().eTag('"' + MD5 + '"').serverSideEncryption("aws:kms");
  }
}
