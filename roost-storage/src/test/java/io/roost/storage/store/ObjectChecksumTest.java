package io.roost.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;

class ObjectChecksumTest {
  private static final String MD5 = "25f9e794323b453885f5181f1b624d0b";

  @Test
  void verifiesEachChecksumOfAWholeObject() {
    for (HeadObjectResponse.Builder head :
        List.of(
            createKmsHead().serverSideEncryption("AES256"),
            createKmsHead().checksumCRC32("y/Q5Jg=="),
            createKmsHead().eTag(MD5 + "-2").checksumType("FULL_OBJECT").checksumCRC32C("4waSgw=="),
            createKmsHead().checksumSHA1("98O8HYCOBHMq32eZZczDTKeuNEE="),
            createKmsHead().checksumSHA256("FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU="))) {
      for (String content : List.of("123456789", "123456788")) {
        ObjectChecksum checksum = ObjectChecksum.fromHead(head.build()).orElseThrow();
        checksum.addBytes(content.getBytes(UTF_8));
        assertThat(checksum.matchesBytes()).as("%s", head.build()).isEqualTo(content.endsWith("9"));
      }
    }
  }

  @Test
  void ignoresValuesThatAreNoChecksumOfTheContent() {
    for (HeadObjectResponse.Builder head :
        List.of(
            createKmsHead(),
            HeadObjectResponse.builder().eTag(MD5 + "-2").checksumCRC32("y/Q5Jg==-2"))) {
      assertThat(ObjectChecksum.fromHead(head.build())).isEmpty();
    }
  }

  private static HeadObjectResponse.Builder createKmsHead() {
    return HeadObjectResponse.builder().eTag('"' + MD5 + '"').serverSideEncryption("aws:kms");
  }
}
