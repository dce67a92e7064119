package io.tallystream.cluster.job;

import io.tallystream.api.job.Job;
import java.io.ByteArrayInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.MalformedURLException;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLConnection;
import java.net.URLStreamHandler;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.security.ProtectionDomain;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.jar.Attributes;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * Loads a job's classes and resources, in the same way for the configured JAR files and for an
 * upgrade's. The job sees the JDK, the job API and its own files. Only for a package of which it
 * has no class does it fall back to the node's libraries, so that two versions of one never mix.
 */
final class JobClassLoader extends ClassLoader {
  private static final String API_PREFIX = "io.tallystream.api.";
  private static final String CLASS_SUFFIX = ".class";

  /** The release whose classes a multi-release JAR supplies, whichever JDK runs the node. */
  private static final int JAVA_RELEASE = 17;

  private static final int FIRST_VERSIONED_RELEASE = 9;

  static {
    registerAsParallelCapable();
  }

  /** An archive, with the prefixes under which it is searched for a name, in order. */
  private record Source(JobArchive archive, Manifest manifest, List<String> prefixes, URL rootUrl) {
    Optional<String> findEntry(String name) {
      return prefixes.stream()
          .map(prefix -> prefix + name)
          .filter(archive.entryNames()::contains)
          .findFirst();
    }
  }

  private final List<Source> sources = new ArrayList<>();
  private final Set<String> ownPackageNames = new HashSet<>();

  JobClassLoader(List<JobArchive> archives) {
    super("job", getPlatformClassLoader());
    for (JobArchive archive : archives) {
      Manifest manifest = archive.readManifest();
      List<String> prefixes = new ArrayList<>();
      if (Boolean.parseBoolean(
          manifest.getMainAttributes().getValue(Attributes.Name.MULTI_RELEASE))) {
        for (int release = JAVA_RELEASE; release >= FIRST_VERSIONED_RELEASE; release--) {
          prefixes.add("META-INF/versions/" + release + "/");
        }
      }
      prefixes.add("");
      sources.add(new Source(archive, manifest, prefixes, createRootUrl(archive, sources.size())));
      archive.entryNames().stream()
          .filter(name -> name.endsWith(CLASS_SUFFIX))
          .forEach(name -> ownPackageNames.add(getPackageName(toClassName(name))));
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    if (isNodeClass(name)) {
      return Job.class.getClassLoader().loadClass(name);
    }
    for (Source source : sources) {
      Optional<String> entryName = source.findEntry(name.replace('.', '/') + CLASS_SUFFIX);
      if (entryName.isPresent()) {
        definePackageOnce(getPackageName(name), source.manifest().getMainAttributes());
        byte[] content = source.archive().readEntry(entryName.get());
        if (StopChecks.IS_REQUIRED) {
          content = StopChecks.insertChecks(content);
        }
        return defineClass(
            name,
            content,
            0,
            content.length,
            new ProtectionDomain(new CodeSource(source.rootUrl(), new CodeSigner[0]), null));
      }
    }
    throw new ClassNotFoundException(name);
  }

  @Override
  protected @Nullable URL findResource(String name) {
    Enumeration<URL> urls = findResources(name);
    return urls.hasMoreElements() ? urls.nextElement() : null;
  }

  @Override
  protected Enumeration<URL> findResources(String name) {
    List<URL> urls = new ArrayList<>();
    if (name.endsWith(CLASS_SUFFIX) && isNodeClass(toClassName(name))) {
      Optional.ofNullable(Job.class.getClassLoader().getResource(name)).ifPresent(urls::add);
    } else {
      for (Source source : sources) {
        source
            .findEntry(name)
            .or(() -> source.findEntry(name + "/"))
            .ifPresent(entryName -> urls.add(createUrl(source, entryName)));
      }
    }
    return Collections.enumeration(urls);
  }

  private boolean isNodeClass(String className) {
    return className.startsWith(API_PREFIX)
        || className.equals(StoppableThread.class.getName())
        || !ownPackageNames.contains(getPackageName(className));
  }

  private synchronized void definePackageOnce(String name, Attributes attributes) {
    if (getDefinedPackage(name) == null) {
      definePackage(
          name,
          attributes.getValue(Attributes.Name.SPECIFICATION_TITLE),
          attributes.getValue(Attributes.Name.SPECIFICATION_VERSION),
          attributes.getValue(Attributes.Name.SPECIFICATION_VENDOR),
          attributes.getValue(Attributes.Name.IMPLEMENTATION_TITLE),
          attributes.getValue(Attributes.Name.IMPLEMENTATION_VERSION),
          attributes.getValue(Attributes.Name.IMPLEMENTATION_VENDOR),
          null);
    }
  }

  private static String toClassName(String entryName) {
    return entryName.substring(0, entryName.length() - CLASS_SUFFIX.length()).replace('/', '.');
  }

  private static String getPackageName(String className) {
    return className.substring(0, Math.max(0, className.lastIndexOf('.')));
  }

  private static URL createUrl(Source source, String entryName) {
    try {
      return new URL(
          source.rootUrl(),
          new URI(null, null, source.rootUrl().getPath() + entryName, null).getRawPath());
    } catch (MalformedURLException | URISyntaxException invalid) {
      throw new IllegalArgumentException("resource name=" + entryName, invalid);
    }
  }

  /** Returns a URL that has no host and no path of a machine, against which entry names resolve. */
  private static URL createRootUrl(JobArchive archive, int archiveIndex) {
    String rootPath = "/" + archiveIndex + "/";
    URLStreamHandler handler =
        new URLStreamHandler() {
          @Override
          protected URLConnection openConnection(URL url) throws IOException {
            String path = URI.create(url.getPath()).getPath();
            if (!path.startsWith(rootPath)
                || !archive.entryNames().contains(path.substring(rootPath.length()))) {
              throw new FileNotFoundException(url.toString());
            }
            return new URLConnection(url) {
              @Override
              public void connect() {}

              @Override
              public InputStream getInputStream() {
                return new ByteArrayInputStream(
                    archive.readEntry(path.substring(rootPath.length())));
              }
            };
          }
        };
    try {
      return new URL("tallyjob", null, -1, rootPath, handler);
    } catch (MalformedURLException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
