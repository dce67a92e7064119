package io.tallystream.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallystream.runtime.store.ObjectKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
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
  void usesCopyWithoutEmptyDirectories() throws IOException {
    store.createObject(KEY, new byte[] {1});
    Files.delete(directory.resolve("store/.temporary"));

    assertThat(store.findObject(PARENT.resolveChild("0002"))).isEmpty();
    assertThat(store.createObject(PARENT.resolveChild("0002"), new byte[] {2})).isTrue();
  }

  @Test
  void givesNewObjectsAndDirectoriesToTheOwnerOfTheStore() throws IOException {
    assumeTrue(System.getProperty("user.name").equals("root"), "only root can change an owner");
    UserPrincipal owner =
        directory.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody");
    Files.setOwner(directory.resolve("store/.temporary"), owner);
    store.createObject(new ObjectKey("a/b/c"), new byte[] {1});

    for (String path : List.of("store/a", "store/a/b", "store/a/b/c")) {
      assertThat(Files.getOwner(directory.resolve(path))).isEqualTo(owner);
    }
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
