package io.tallystream.worker.execution;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** Replaces single methods of a real object, by name. */
final class CallOverrides {
  private final Map<String, Function<Object[], Object>> replacementsByMethod = new HashMap<>();

  void replaceMethod(String name, Function<Object[], Object> replacement) {
    replacementsByMethod.put(name, replacement);
  }

  void restoreMethod(String name) {
    replacementsByMethod.remove(name);
  }

  <T> T wrapObject(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              Function<Object[], Object> replacement = replacementsByMethod.get(method.getName());
              try {
                return replacement == null
                    ? method.invoke(target, arguments)
                    : replacement.apply(arguments);
              } catch (InvocationTargetException failure) {
                throw failure.getTargetException();
              }
            }));
  }
}
