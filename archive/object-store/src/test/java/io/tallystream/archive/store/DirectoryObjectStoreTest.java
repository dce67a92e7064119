package io.tallystream.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tallystream.runtime.store.ObjectKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryObjectStoreTest extends ObjectStoreContract {
  @TempDir Path directory;

  @Override
  String createStoreUrl() {
    return directory.resolve("store").toString();
  }

  @Override
  String getMissingStoreUrl() {
    return directory.toString();
  }

  @Test
  void createsPrivateFileAndDeletesTemporaryFiles() throws IOException {
    store.createObject(KEY, new byte[] {1});
    store.createObject(KEY, new byte[] {2});
    assertThat(Files.getPosixFilePermissions(directory.resolve("store").resolve(KEY.path())))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThat(directory.resolve("store/.temporary")).isEmptyDirectory();
  }

  @Test
  void deletesOnlyExpiredTemporaryFiles() throws IOException {
    Path expiredFile = Files.createFile(directory.resolve("store/.temporary/1"));
    Path currentFile = Files.createFile(directory.resolve("store/.temporary/2"));
    Files.setLastModifiedTime(expiredFile, FileTime.fromMillis(0));
    ObjectStores.prepareStore(createStoreUrl());
    assertThat(expiredFile).doesNotExist();
    assertThat(currentFile).exists();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "/a", "a/", "a//b", "../a", "a/./b", ".temporary/1", "a b", "A"})
  void refusesInvalidKey(String path) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ObjectKey(path))
        .withMessageContaining("path=" + path);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "s3://",
        "s3:/bucket",
        "s3:bucket/a",
        "s3//bucket/a",
        "S3://bucket",
        "gs://bucket",
        "s3://bucket//a"
      })
  void refusesInvalidUrl(String url) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ObjectStores.openStore(url))
        .withMessageContaining("url=" + url);
  }

  @ParameterizedTest
  @ValueSource(strings = {"s3://bucket/a?token=hidden", "s3://user:hidden@bucket"})
  void refusesUrlWithCredentialWithoutRepeatingIt(String url) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ObjectStores.openStore(url))
        .withMessageContaining("without a user or a query")
        .withMessageNotContaining("hidden");
  }
}
